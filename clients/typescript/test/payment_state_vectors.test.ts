import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../src/codec.js";
import type { Header } from "../src/commit.js";
import { verifyHoldPage } from "../src/holds.js";
import { applyPaymentProof, buildInitialState } from "../src/payment_state.js";
import { readReceipt } from "../src/receipt.js";
import { verifyMembers } from "../src/state_reads.js";
import { decodeHex, readVectors } from "./vectors.js";

type LimitVector = { currency: string } & Partial<Record<"max_amount" | "approval_threshold" | "daily_amount", string>>;

const vectors = readVectors<{
  height: string;
  time_ms: string;
  state_hash: string;
  payments: (Record<"name" | "signer" | "id" | "receipt" | "proof" | "status" | "returned_amount", string> & {
    event_receipts: string[] | null;
    is_returned_amount_exact: boolean;
  })[];
  hold_pages: (Record<"firm" | "after" | "proof", string> &
    Record<"is_incoming" | "is_expired" | "is_valid" | "is_last" | "may_omit_holds", boolean> &
    Record<"ids" | "cursors", string[] | null>)[];
  members_proof: string;
  roles: { read_only?: boolean; screening_only?: boolean; limits?: LimitVector[] }[];
}>("payment_states.json");

const stateHash = decodeHex(vectors.state_hash);
const header = { stateHash, height: BigInt(vectors.height), timeMs: BigInt(vectors.time_ms) } as Header;
const decodeReceipt = (encoded: string) => decode(decodeHex(encoded), readReceipt);

test("the receipt of another spelling answers only for a folded ID that it has consumed", () => {
  const uuid = "0194f2a1-7c3e-7b5d-9a10-3f6e8d2c4b71";
  const receipt = decodeReceipt(vectors.payments.find(({ status }) => status === "settled")!.receipt);
  receipt.operation.id = uuid.replaceAll("-", "");
  const getStatus = (protocolVersion: number) =>
    buildInitialState(protocolVersion, { signer: receipt.signer, id: uuid }, receipt).status;
  assert.throws(() => getStatus(5), /PrunedError/);
  assert.equal(getStatus(6), "settled");
  const buildDuplicate = (matchIndex: number) =>
    ({ ...receipt.result, outcome: "duplicate", original: { height: 1n, index: 0 }, matchIndex }) as const;
  for (const matchIndex of [0, 3]) {
    receipt.result = buildDuplicate(matchIndex);
    assert.throws(() => getStatus(6), /PrunedError/);
  }
  receipt.result = buildDuplicate(1);
  assert.equal(getStatus(6), "duplicate");
});

test("payments have the states of the vectors, and invalid evidence is refused", () => {
  for (const vector of vectors.payments) {
    const buildState = () => {
      const initial = buildInitialState(3, vector, decodeReceipt(vector.receipt));
      const events = (vector.event_receipts ?? []).map(decodeReceipt);
      const proof = { header, events, records: decodeHex(vector.proof) };
      return vector.proof ? applyPaymentProof(initial, proof, () => 3) : initial;
    };
    if (!vector.status) {
      assert.throws(buildState, /VerificationError|FormatError/, vector.name);
      continue;
    }
    const { status, returnedAmount, isReturnedAmountExact } = buildState();
    assert.deepEqual(
      [status, returnedAmount, isReturnedAmountExact],
      [vector.status, BigInt(vector.returned_amount), vector.is_returned_amount_exact],
      vector.name,
    );
  }
});

test("pages of holds verify as in the vectors", () => {
  for (const vector of vectors.hold_pages) {
    const query = { ...vector, isIncoming: vector.is_incoming, isExpired: vector.is_expired };
    const verifyPage = () => verifyHoldPage(stateHash, query, decodeHex(vector.proof));
    if (!vector.is_valid) {
      assert.throws(verifyPage, /VerificationError|FormatError/);
      continue;
    }
    const { holds, isLast, mayOmitHolds } = verifyPage();
    assert.deepEqual(
      [holds.map(({ id }) => id), holds.map(({ cursor }) => cursor), isLast, mayOmitHolds],
      [vector.ids ?? [], vector.cursors ?? [], vector.is_last, vector.may_omit_holds],
    );
  }
});

test("members have the daily limits and screening roles of the vectors", () => {
  const { paymentKeys } = verifyMembers(stateHash, decodeHex(vectors.members_proof)).get("firm-000")!;
  const convertLimit = (limit: LimitVector) => ({
    currency: limit.currency,
    maxAmount: BigInt(limit.max_amount ?? 0),
    approvalThreshold: BigInt(limit.approval_threshold ?? 0),
    dailyAmount: BigInt(limit.daily_amount ?? 0),
  });
  assert.deepEqual(
    paymentKeys.map(({ key: _key, ...role }) => role),
    vectors.roles.map((role) => ({
      isReadOnly: role.read_only ?? false,
      isScreeningOnly: role.screening_only ?? false,
      limits: (role.limits ?? []).map(convertLimit),
    })),
  );
});

test("a hold from before the ID horizon has ended if the record of its answer has expired", () => {
  const vector = vectors.payments.find(({ name }) => name === "answer withheld")!;
  const initial = buildInitialState(3, vector, decodeReceipt(vector.receipt));
  const buildState = (cutoffMs: bigint) =>
    applyPaymentProof(initial, { header, events: [], records: decodeHex(vector.proof), cutoffMs }, () => 3);
  assert.throws(() => buildState(initial.timeMs), /answer is missing/);
  assert.equal(buildState(initial.timeMs + 1n).status, "hold_ended");
});
