// What a flow and its host say to each other. It needs no WebAssembly, so a host can keep the flow somewhere else.

export type { Action as FlowAction } from "./generated/Action.js";
export type { BankRequest } from "./generated/BankRequest.js";
export type { BankResponse } from "./generated/BankResponse.js";
export type { Block } from "./generated/Block.js";
export type { BodyFilter } from "./generated/BodyFilter.js";
export type { Button } from "./generated/Button.js";
export type { Choice } from "./generated/Choice.js";
export type { CookieQuery } from "./generated/CookieQuery.js";
export type { Count } from "./generated/Count.js";
export type { Counts } from "./generated/Counts.js";
export type { Delivery } from "./generated/Delivery.js";
export type { Event as FlowEvent } from "./generated/Event.js";
export type { HostKind } from "./generated/HostKind.js";
export type { HostSettings } from "./generated/HostSettings.js";
export { COUNT_LIFETIME_MS } from "./generated/limits.js";
export type { Parcel } from "./generated/Parcel.js";
export type { Row } from "./generated/Row.js";
export type { Screen as FlowScreen } from "./generated/Screen.js";
export type { ScreenKind } from "./generated/ScreenKind.js";
export type { SeenRequest } from "./generated/SeenRequest.js";
export type { Span } from "./generated/Span.js";
export type { Start as FlowStart } from "./generated/Start.js";
export type { Trouble } from "./generated/Trouble.js";
