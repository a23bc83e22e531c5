/** Bytes or fields violate docs/formats.md. */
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

/** A validator states that it did not act on a request. Unlike a receipt, this is not a proof. */
export class RefusalError extends Error {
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

/** The outcome is unknown: the operations may have executed, or may still execute. */
export class PendingError extends Error {
  override name = "PendingError";

  constructor(
    readonly ids: readonly string[],
    cause: unknown,
  ) {
    super(
      `outcome unknown for id ${ids.join(", ")} (${String(cause)}); look it up, submit it again unchanged, or cancel it`,
      { cause },
    );
  }
}

/** Throws a FormatError unless condition holds. */
export function requireFormat(condition: unknown, message: string): asserts condition {
  if (!condition) throw new FormatError(message);
}

/** Throws a VerificationError unless condition holds. */
export function requireProof(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}
