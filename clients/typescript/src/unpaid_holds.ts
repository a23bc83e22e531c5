// From protocol 3 on, an answer to a paid hold gets hold_accepted for as long as the ledger remembers the accept.
import type { Identity } from "./id_reuse.js";
import type { Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

/** The ID horizon and the protocol of a receipt's block. */
interface AnswerContext {
  horizonMs: bigint;
  protocolVersion: number;
}

/** Reports whether the receipt of an accept or reject shows, without a read, that hold had not paid at its block. */
export function provesUnpaidHold({ result, commit }: Receipt, hold: Identity, context: AnswerContext): boolean {
  // An epoch that is announced and not yet verified may have shortened the ID retention.
  const knowsRetention = commit.header.nextEpochHash.equals(commit.header.epochHash);
  const isRemembered = context.protocolVersion >= 3 && hold.createdAtMs - MAX_CREATION_LEAD_MS >= context.horizonMs;
  return result.reason === "hold_not_open" && knowsRetention && isRemembered;
}
