import assert from "node:assert/strict";
import { test } from "node:test";
import type { Element } from "../src/details.js";
import { Encryptor } from "../src/encryptor.js";
import { SigningKey } from "../src/index.js";
import type { Network } from "../src/network.js";
import type { Operation } from "../src/operation.js";
import { readVectors } from "./vectors.js";

/** A transfer whose amount and creation time default to 1. */
interface PaymentVector {
  amount?: number;
  created_at_ms?: number;
  keys?: string[];
  memo?: string;
  elements?: Element[];
  is_public?: boolean;
}

const vectors =
  readVectors<{ name: string; original: PaymentVector; retry: PaymentVector; is_same: boolean }[]>("same_payment.json");

test("a retry is the same payment as in the Go client", () => {
  const signer = "firm-000";
  const options = {
    signer,
    key: SigningKey.deriveFromSeed(Buffer.alloc(32, 1)),
    encryptionKeys: [],
    publicMemos: false,
  };
  // A comparison reads nothing from the network.
  const encryptor = new Encryptor(options, { verifier: { chainId: Buffer.alloc(32) } } as Network);
  const ownKey = encryptor.keyring.publicKeys[0]!;
  const buildTransfer = ({ amount = 1, created_at_ms = 1, keys, memo, elements, is_public }: PaymentVector) => {
    const transfer: Operation = {
      kind: "transfer",
      id: "invoice-1",
      createdAtMs: BigInt(created_at_ms),
      debit: "firm-000/EUR",
      credit: "firm-001/EUR",
      amount: BigInt(amount),
      currency: "EUR",
      keys,
      memo,
      details: elements && { elements },
    };
    return is_public ? transfer : encryptor.keyring.encryptDetails(signer, transfer, ownKey, ownKey);
  };
  assert.ok(vectors.length > 0);
  for (const { name, original, retry, is_same } of vectors) {
    const result = encryptor.compareOperations(signer, buildTransfer(original), buildTransfer(retry));
    assert.equal(result, is_same ? "equal" : "different", name);
  }
});
