// The construction of docs/payment-formats.md, "Encrypted details". It is deterministic, so a retry has the same bytes.
import { createCipheriv, createDecipheriv, createHmac, diffieHellman, hkdfSync, type KeyObject } from "node:crypto";
import { encodeString8, encodeTag } from "./codec.js";
import { decodeDetails, encodeDetails, type Details } from "./details.js";
import { requireFormat } from "./errors.js";
import { exportPublicKey, importPublicKey, type SigningKey } from "./keys.js";
import { encodeContent, type Operation, type OperationFields } from "./operation.js";

const KEY_BYTES = 32;
const NONCE_BYTES = 12;
const TAG_BYTES = 12;
const CIPHER = "aes-256-gcm";
const MAX_CACHED_PAIRS = 8192;

interface PairKeys {
  cipherKey: Buffer;
  nonceKey: Buffer;
}

function computeXor(left: Uint8Array, right: Uint8Array): Buffer {
  return Buffer.from(left.map((byte, index) => byte ^ right[index]!));
}

export function removeRemittance(operation: OperationFields): OperationFields {
  const { memo: _memo, details: _details, encryptedDetails: _encryptedDetails, ...rest } = operation;
  return rest;
}

function buildAssociatedData(signer: string, operation: OperationFields): Buffer {
  return Buffer.concat([encodeString8(signer), encodeContent(removeRemittance(operation))]);
}

/** Returns the Details that memo and details form together, or undefined if both are empty. */
export function mergeDetails({ memo, details }: OperationFields): Details | undefined {
  requireFormat(!memo || !details?.memo || memo === details.memo, "memo and details.memo differ");
  return memo || details?.memo || details?.elements?.length ? { ...details, memo: memo || details?.memo } : undefined;
}

/** The X25519 forms of a firm's current and retired keys. It uses no network. */
export class Keyring {
  readonly publicKeys: readonly Buffer[];
  readonly #chainId: Buffer;
  readonly #privateKeys: readonly KeyObject[];
  readonly #pairs = new Map<string, PairKeys>();

  constructor(chainId: Buffer, keys: readonly SigningKey[]) {
    this.#chainId = chainId;
    this.#privateKeys = keys.map((key) => key.deriveEncryptionKey());
    this.publicKeys = this.#privateKeys.map(exportPublicKey);
  }

  /** Returns signer's operation with memo and details encrypted for the holders of ownKey and peerKey. */
  encryptDetails<T extends Operation>(signer: string, operation: T, ownKey: Buffer, peerKey: Buffer): T {
    const details = mergeDetails(operation);
    if (!details) return removeRemittance(operation) as T;
    const ownIndex = this.publicKeys.findIndex((key) => key.equals(ownKey));
    requireFormat(ownIndex >= 0, `encryption key ${ownKey.toString("hex")} is not in the keyring`);
    const { cipherKey, nonceKey } = this.#getPairKeys(ownIndex, peerKey);
    const [plaintext, associatedData] = [encodeDetails(details), buildAssociatedData(signer, operation)];
    const nonce = createHmac("sha256", nonceKey)
      .update(associatedData)
      .update(plaintext)
      .digest()
      .subarray(0, NONCE_BYTES);
    const cipher = createCipheriv(CIPHER, cipherKey, nonce, { authTagLength: TAG_BYTES }).setAAD(associatedData);
    const parts = [computeXor(ownKey, peerKey), nonce, cipher.update(plaintext), cipher.final(), cipher.getAuthTag()];
    return { ...(removeRemittance(operation) as T), encryptedDetails: Buffer.concat(parts) };
  }

  /**
   * Returns the details of signer's operation: decrypted, or its public memo, or {} if it has neither. It returns
   * undefined if they are unreadable, because the keyring lacks the key or the sender encrypted wrongly.
   */
  decryptDetails(signer: string, operation: Operation): Details | undefined {
    const { memo, encryptedDetails }: OperationFields = operation;
    if (!encryptedDetails) return memo ? { memo } : {};
    if (encryptedDetails.length < KEY_BYTES + NONCE_BYTES + TAG_BYTES) return undefined;
    const associatedData = buildAssociatedData(signer, operation);
    const nonce = encryptedDetails.subarray(KEY_BYTES, KEY_BYTES + NONCE_BYTES);
    for (const [ownIndex, ownKey] of this.publicKeys.entries()) {
      try {
        const { cipherKey } = this.#getPairKeys(ownIndex, computeXor(ownKey, encryptedDetails));
        const decipher = createDecipheriv(CIPHER, cipherKey, nonce, { authTagLength: TAG_BYTES });
        decipher.setAAD(associatedData).setAuthTag(encryptedDetails.subarray(-TAG_BYTES));
        const plaintext = decipher.update(encryptedDetails.subarray(KEY_BYTES + NONCE_BYTES, -TAG_BYTES));
        return decodeDetails(Buffer.concat([plaintext, decipher.final()]));
      } catch {
        // The tag is wrong for this key, the peer key has small order, or the plaintext is malformed.
      }
    }
    return undefined;
  }

  #getPairKeys(ownIndex: number, peerKey: Buffer): PairKeys {
    const cacheKey = `${ownIndex}/${peerKey.toString("hex")}`;
    let pair = this.#pairs.get(cacheKey);
    if (pair) return pair;
    const secret = diffieHellman({
      privateKey: this.#privateKeys[ownIndex]!,
      publicKey: importPublicKey("X25519", peerKey),
    });
    const info = Buffer.concat([
      encodeTag("details-key", 2),
      ...[this.publicKeys[ownIndex]!, peerKey].sort(Buffer.compare),
    ]);
    const keys = Buffer.from(hkdfSync("sha256", secret, this.#chainId, info, 2 * KEY_BYTES));
    pair = { cipherKey: keys.subarray(0, KEY_BYTES), nonceKey: keys.subarray(KEY_BYTES) };
    if (this.#pairs.size >= MAX_CACHED_PAIRS) this.#pairs.clear();
    this.#pairs.set(cacheKey, pair);
    return pair;
  }
}
