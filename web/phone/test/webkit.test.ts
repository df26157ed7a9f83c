import { webkit } from "./webkit.js";
import { story } from "./story.js";

story("webkit", webkit);
