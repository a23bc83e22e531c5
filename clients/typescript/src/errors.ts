/** Bytes or fields violate docs/reference/formats.md. */
export class FormatError extends Error {
  override name = "FormatError";
}

/** A well-formed receipt or epoch change does not prove what it claims. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A header names a later epoch than the verifier holds. Add the epoch changes and verify again. */
export class UnknownEpochError extends VerificationError {
  override name = "UnknownEpochError";
}

/** A commit has valid signatures, but too many of their keys are retired. A new lookup proves it again. */
export class RetiredKeysError extends VerificationError {
  override name = "RetiredKeysError";
}

/** An answer that a retry on the same validator would repeat. A call ends once a few validators have given one. */
export class NonRetryableError extends Error {}

/** A validator states that it did not act on a request. Unlike a receipt, this is not a proof. */
export class RefusalError extends NonRetryableError {
  override name = "RefusalError";

  constructor(
    readonly endpoint: string,
    /** The Connect error code, such as "permission_denied". */
    readonly code: string,
    message: string,
  ) {
    super(`${endpoint} refused the request (${code}): ${message}`);
  }
}

/** The cause of a PendingError if the validators no longer hold the requested data. */
export class PrunedError extends NonRetryableError {
  override name = "PrunedError";
}

/** The cause of a PendingError if no validator proves that its height is the chain's. */
export class StaleError extends Error {
  override name = "StaleError";
}

/** The client holds too many operations without a result. Nothing was sent. */
export class QueueFullError extends Error {
  override name = "QueueFullError";
}

/**
 * The firm is at its quota volume, whose refill cannot pay for a call in time. As the cause of a PendingError it has
 * ended a queued call. By itself it means that the call has sent nothing; an earlier submission keeps its outcome.
 */
export class VolumeError extends Error {
  override name = "VolumeError";

  constructor(refusal: Error | undefined) {
    super(`the firm's quota volume cannot pay for the operations in time: ${refusal?.message}`, { cause: refusal });
  }
}

/**
 * An operation has a memo or details, and the client lacks its firm's encryption key. Under any other key the firm's
 * other systems could not read them. Nothing was sent, and an earlier submission of the same ID keeps its outcome.
 */
export class NoEncryptionKeyError extends Error {
  override name = "NoEncryptionKeyError";

  constructor(signer: string, publicKey: Buffer | undefined) {
    super(
      publicKey
        ? `the client lacks the encryption key of ${signer} (${publicKey.toString("hex")}), which a memo or details ` +
            "need: add it to encryptionKeys, and use the same ID again; if that is a payment key that this system " +
            "must not hold, publish a separate one with set_encryption_key"
        : `the client lacks the encryption key of ${signer}, which is not a member`,
    );
  }
}

/** The cause of a PendingError if the ID's operation differs at most in details that the client cannot decrypt. */
export class UnreadableOriginalError extends Error {
  override name = "UnreadableOriginalError";

  constructor() {
    super("the ID was consumed by an operation that is equal but for details that none of the client's keys decrypts");
  }
}

/**
 * The cause of a PendingError if an import has linked an identifier of the operation to a payment that has paid or can
 * pay under another one. The operation moved nothing, and so does every retry.
 */
export class LinkedIdentifierError extends Error {
  override name = "LinkedIdentifierError";

  constructor() {
    super("an identifier is linked to a payment that may have paid");
  }
}

/**
 * The original of an accept, reject or return has a plaintext memo, and no block is known to hold that payment in this
 * form. Sending it would publish the memo, so nothing was sent.
 */
export class UnpublishedMemoError extends Error {
  override name = "UnpublishedMemoError";

  constructor(id: string, cause: unknown) {
    super(
      `the original ${JSON.stringify(id)} has a plaintext memo that is not proven to be on the chain ` +
        `(${String(cause)}); take it from an entry or getPaymentState, or from verifier.importReceipt`,
    );
  }
}

/** An approval has a key that cannot sign, so the ledger would consume the ID by a rejection. Nothing was sent. */
export class KeyCannotSignError extends Error {
  override name = "KeyCannotSignError";
}

/** An operation needs a protocol that the chain has not activated. Nothing was sent. */
export class ProtocolTooOldError extends Error {
  override name = "ProtocolTooOldError";
}

/** The chain may have forgotten an earlier use of a chosen ID, and nothing else records one. Nothing was sent. */
export class NoIdHistoryError extends Error {
  override name = "NoIdHistoryError";

  constructor(id: string) {
    super(
      `old IDs have expired on this chain, so ${JSON.stringify(id)} may have been used; ` +
        "pass an ID of generateIdentity with its own creation time, or set idHistory",
    );
  }
}

/** An earlier operation has used the ID, and the ledger may forget it before this one executes. Nothing was sent. */
export class ForgottenIdError extends Error {
  override name = "ForgottenIdError";

  constructor(id: string) {
    super(
      `id ${JSON.stringify(id)} has an earlier use that may have expired; ` +
        "repeat that operation unchanged, and give another one a new ID",
    );
  }
}

/** A stored cursor is on a branch that was abandoned after a fork. */
export class OtherBranchError extends Error {
  override name = "OtherBranchError";
}

/** Throws a FormatError unless condition holds. */
export function requireFormat(condition: unknown, message: string): asserts condition {
  if (!condition) throw new FormatError(message);
}

/** Throws a VerificationError unless condition holds. */
export function requireProof(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}
