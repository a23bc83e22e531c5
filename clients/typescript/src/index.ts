export { Client, type ClientOptions } from "./client.js";
export type { Commit, Header } from "./commit.js";
export type { Currency, Epoch, Validator } from "./epoch.js";
export { FormatError, PendingError, RefusalError, UnknownEpochError, VerificationError } from "./errors.js";
export { parseGenesis, type Genesis } from "./genesis.js";
export { SigningKey } from "./keys.js";
export { signBatch, type Batch, type Operation } from "./operation.js";
export { encodeReceipt, type Outcome, type Reason, type Receipt, type Result } from "./receipt.js";
export { Verifier } from "./verifier.js";
