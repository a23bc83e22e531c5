// A cancel cannot be dated ahead, so under protocol 4 it needs a second one to name another firm's scheduled group.
import { computeHash, encodeInt64, encodeTag } from "./codec.js";
import type { Identity } from "./id_reuse.js";
import type { Operation } from "./operation.js";
import type { Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

/** Returns the ID whose cancel by a payer or payee rejects other firms' groups with id and createdAtMs. */
export function computeDatedId({ id, createdAtMs }: Identity): string {
  const digest = computeHash(encodeTag("dated-id", 4), encodeInt64(createdAtMs), Buffer.from(id));
  return `wdt-${digest.toString("hex", 0, 16)}`;
}

/** Returns the final receipt of cancel, given that of its copy with the present time. */
export async function completeFutureCancel(
  cancel: Operation,
  receipt: Receipt,
  submitOperation: (operation: Operation) => Promise<Receipt>,
): Promise<Receipt> {
  const { createdAtMs } = receipt.operation;
  const stop = await submitOperation({ kind: "cancel", id: computeDatedId(cancel), createdAtMs });
  const mayHaveSettled = cancel.createdAtMs <= stop.commit.header.timeMs + MAX_CREATION_LEAD_MS;
  return mayHaveSettled ? submitOperation(cancel) : receipt;
}
