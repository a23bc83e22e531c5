import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../src/codec.js";
import { decodeDetails, encodeDetails, findElement, type Details } from "../src/details.js";
import { FormatError, SigningKey } from "../src/index.js";
import { Keyring } from "../src/keyring.js";
import { convertPublicKey } from "../src/keys.js";
import { addApproval, computeOperationDigest, encodeOperation, readOperation } from "../src/operation.js";
import { decodeHex, readVectors } from "./vectors.js";

const vectors = readVectors<{
  chain_id: string;
  keys: Record<"firm" | "seed" | "payment_key" | "encryption_key", string>[];
  operations: (Record<"kind" | "signer" | "encoded" | "digest", string> & {
    details?: Details;
    plaintext?: string;
    padded_details?: string;
  })[];
  encodings: Record<"name" | "format" | "encoded", string>[];
}>("payment_vectors.json");

const chainId = decodeHex(vectors.chain_id);
const firms = vectors.keys.map(({ firm, seed }) => {
  const key = SigningKey.deriveFromSeed(decodeHex(seed));
  return { name: firm, key, keyring: new Keyring(chainId, [key]) };
});

test("payment keys convert to the encryption keys of the vectors", () => {
  for (const [index, { key, keyring }] of firms.entries()) {
    const expected = decodeHex(vectors.keys[index]!.encryption_key);
    assert.deepEqual([convertPublicKey(key.publicKey), ...keyring.publicKeys], [expected, expected]);
  }
});

test("payment operations encode, encrypt and take approvals as in the vectors", () => {
  const nonMember = new Keyring(chainId, [SigningKey.deriveFromSeed(Buffer.alloc(32))]);
  for (const {
    kind,
    signer,
    encoded,
    digest,
    details,
    plaintext,
    padded_details: paddedDetails,
  } of vectors.operations) {
    const operation = decode(decodeHex(encoded), readOperation);
    assert.equal(operation.kind, kind);
    assert.equal(encodeOperation(operation).toString("hex"), encoded);
    assert.equal(computeOperationDigest(signer, operation).toString("hex"), digest);
    const [own, peer] = firms[0]!.name === signer ? firms : firms.toReversed();
    if (details) {
      assert.equal(encodeDetails(details).toString("hex"), plaintext);
      for (const { keyring } of firms) assert.deepEqual(keyring.decryptDetails(signer, operation), details);
      assert.equal(nonMember.decryptDetails(signer, operation), undefined);
      assert.equal(peer!.keyring.decryptDetails(signer, { ...operation, id: "other" }), undefined);
      const input = { ...operation, encryptedDetails: undefined, details };
      const keys = [own!.keyring.publicKeys[0]!, peer!.keyring.publicKeys[0]!] as const;
      assert.deepEqual(own!.keyring.encryptDetails(signer, input, ...keys), operation);
      const padded = { ...operation, encryptedDetails: decodeHex(paddedDetails!) };
      assert.deepEqual(own!.keyring.encryptDetails(signer, input, ...keys, 3), padded);
      assert.deepEqual(peer!.keyring.decryptDetails(signer, padded), details);
      assert.equal(peer!.keyring.decryptDetails(signer, { ...padded, id: "other" }), undefined);
    }
    if (operation.precondition) {
      assert.equal(operation.precondition.height, 17n);
      assert.equal(operation.precondition.secondKeys[0]!.length, 16);
    }
    if (operation.approvals) {
      assert.deepEqual(addApproval(chainId, signer, { ...operation, approvals: [] }, peer!.name, peer!.key), operation);
    }
  }
});

test("invalid payment operations and details are refused", () => {
  for (const { name, format, encoded } of vectors.encodings) {
    const read = format === "details" ? decodeDetails : (bytes: Buffer) => decode(bytes, readOperation);
    assert.throws(() => read(decodeHex(encoded)), FormatError, name);
  }
});

test("an element is found by its path", () => {
  const { details } = vectors.operations[1]!;
  assert.equal(findElement(details, "Dbtr/PstlAdr/Ctry")?.text, "DE");
  assert.equal(findElement(details, "Cdtr/Nm"), undefined);
});

test("details that name a party twice are refused", () => {
  const name = { name: "Nm", text: "Ada" };
  const debtor = { name: "Dbtr", children: [name] };
  assert.throws(() => encodeDetails({ elements: [debtor, debtor] }), /Dbtr occurs twice/);
  assert.throws(() => encodeDetails({ elements: [{ name: "Cdtr", children: [name, name] }] }), /Nm occurs twice/);
  const once = encodeDetails({ elements: [debtor] });
  assert.throws(() => decodeDetails(Buffer.concat([once, once.subarray(2)])), /Dbtr occurs twice/);
});
