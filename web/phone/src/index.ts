export type { Delivery, HostSettings } from "blindnotary/host";

export { BankCheck, type BankCheckHandle } from "./BankCheck";
export { wipeLeftovers } from "./device";
export type { Check } from "./host";
export { Marketplace, type MarketplaceProps } from "./Marketplace";
