// The script of a worker in the module's pool. Its one message brings a port to the flow's worker.

import { follow } from "./threads.js";

onmessage = ({ ports }) => follow(ports[0]!);
