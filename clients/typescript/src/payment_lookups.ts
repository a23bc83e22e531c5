// Asks one validator for the receipt or the state of an ID.
import { decode } from "./codec.js";
import { confirmEndedEpochs } from "./ended_epochs.js";
import { PrunedError } from "./errors.js";
import type { Attempt } from "./failover.js";
import { decodeBase64, type GetOperationStatusResponse, type GetPaymentStateResponse } from "./messages.js";
import type { Network } from "./network.js";
import {
  applyPaymentProof,
  buildInitialState,
  findChangingPayment,
  type LookupKey,
  type PaymentState,
} from "./payment_state.js";
import { readReceipt, type Receipt } from "./receipt.js";

function buildRequest({ signer, id, createdAtMs = 0n }: LookupKey) {
  return { signer, id, created_at_ms: String(createdAtMs) };
}

async function acceptStatus(network: Network, attempt: Attempt, key: LookupKey, response: GetOperationStatusResponse) {
  if (response.state === "STATE_PENDING") return undefined;
  // The receipt of a linked identifier comes with STATE_PRUNED.
  if (response.state === "STATE_PRUNED" && !response.receipt) throw new PrunedError(JSON.stringify(response.message));
  const receipt = decode(decodeBase64(response.receipt), readReceipt);
  await network.verifyReceipts(attempt, [receipt]);
  await confirmEndedEpochs(network, [receipt]);
  return buildInitialState(network.getProtocolVersion(receipt.commit.header.height), key, receipt);
}

/** Returns the receipt that consumed the ID of key, or undefined if the validator knows none. */
export async function fetchReceipt(network: Network, attempt: Attempt, key: LookupKey): Promise<Receipt | undefined> {
  const response = await network.callMethod<GetOperationStatusResponse>(
    attempt,
    "GetOperationStatus",
    buildRequest(key),
  );
  return (await acceptStatus(network, attempt, key, response))?.receipt;
}

/** Returns the state of key, or undefined if the validator knows no operation with its ID. */
export async function fetchPaymentState(
  network: Network,
  attempt: Attempt,
  key: LookupKey,
): Promise<PaymentState | undefined> {
  const minHeight = network.verifiedHeight;
  const response = await network.callMethod<GetPaymentStateResponse>(attempt, "GetPaymentState", buildRequest(key));
  const initial = await acceptStatus(network, attempt, key, response.operation_status ?? {});
  if (!initial || !findChangingPayment(initial)) return initial;
  const header = await network.verifyCommit(attempt, response.tip?.commit, minHeight);
  const events = (response.event_receipts ?? []).map((encoded) => decode(decodeBase64(encoded), readReceipt));
  await network.verifyReceipts(attempt, events);
  await confirmEndedEpochs(network, events);
  const cutoffMs = network.verifier.computeRetentionCutoffMs(header.timeMs);
  const proof = { header, events, records: decodeBase64(response.proof), cutoffMs };
  return applyPaymentProof(initial, proof, (height) => network.getProtocolVersion(height));
}
