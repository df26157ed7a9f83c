import { chromium } from "./chromium.js";
import { story } from "./story.js";

story("chromium", chromium, true);
