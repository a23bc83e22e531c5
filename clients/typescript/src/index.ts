export { Client, type ClientOptions } from "./client.js";
export type { Commit, Header } from "./commit.js";
export { findElement, type Details, type Element } from "./details.js";
export { listReceiptEntries, type Entry, type EntryPage, type EntryQuery } from "./entries.js";
export type { Currency, Epoch, Validator } from "./epoch.js";
export {
  ForgottenIdError,
  FormatError,
  KeyCannotSignError,
  LinkedIdentifierError,
  NoEncryptionKeyError,
  NoIdHistoryError,
  OtherBranchError,
  ProtocolTooOldError,
  PrunedError,
  QueueFullError,
  RefusalError,
  RetiredKeysError,
  StaleError,
  UnknownEpochError,
  UnpublishedMemoError,
  UnreadableOriginalError,
  VerificationError,
  VolumeError,
} from "./errors.js";
export type { ReadBound } from "./freshness.js";
export { parseGenesis, type Genesis } from "./genesis.js";
export type { HoldPage, HoldQuery, HoldRecord } from "./holds.js";
export { generateIdentity, type Identity, type IdHistory } from "./id_reuse.js";
export type { IdAlias } from "./identity.js";
export { Keyring } from "./keyring.js";
export { SigningKey } from "./keys.js";
export { signBatch, type Batch } from "./batch.js";
export {
  buildWithdraw,
  type Approval,
  type Group,
  type Hold,
  type Operation,
  type Precondition,
  type Transfer,
} from "./operation.js";
export type { PaymentState, PaymentStatus } from "./payment_state.js";
export { HoldEndedError, PendingError, RefusedCopyError } from "./pending_error.js";
export { encodeReceipt, findOperation, type Outcome, type Reason, type Receipt, type Result } from "./receipt.js";
export type { Account, KeyRole, Member } from "./state_reads.js";
export { Verifier } from "./verifier.js";
export type { Agent, Issuance, SchemeReader, Suspension } from "./scheme.js";
