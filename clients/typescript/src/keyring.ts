// The constructions of docs/reference/payment-formats.md, "Encrypted details". A retry has the same bytes.
import {
  createCipheriv,
  createDecipheriv,
  createHmac,
  diffieHellman,
  hkdfSync,
  timingSafeEqual,
  type KeyObject,
} from "node:crypto";
import { computeHash, encodeString8, encodeTag } from "./codec.js";
import { decodeDetails, encodeDetails, type Details } from "./details.js";
import { NoEncryptionKeyError, requireFormat } from "./errors.js";
import { deriveReferenceKey } from "./identity.js";
import { convertPublicKey, exportPublicKey, importPublicKey, type SigningKey } from "./keys.js";
import { encodeContent, getAccountOwner, type Group, type Operation, type OperationFields } from "./operation.js";

const KEY_BYTES = 32;
const REFERENCE_KEY_BYTES = 16;
const MAX_CACHED_PAIRS = 8192;

interface CipherKeys {
  cipherKey: Buffer;
  macKey: Buffer;
}

/** One construction. decrypt throws unless keys and associatedData are those of encrypt. */
interface Scheme {
  protocolVersion: number;
  encrypt(keys: CipherKeys, associatedData: Buffer, plaintext: Buffer): Buffer;
  decrypt(keys: CipherKeys, associatedData: Buffer, encrypted: Uint8Array): Buffer;
}

function computeMac({ macKey }: CipherKeys, associatedData: Buffer, plaintext: Buffer): Buffer {
  return createHmac("sha256", macKey).update(associatedData).update(plaintext).digest();
}

function requireMac(expected: Uint8Array, mac: Buffer): void {
  requireFormat(timingSafeEqual(expected, mac.subarray(0, expected.length)), "the MAC of the details is wrong");
}

const NONCE_BYTES = 12;
const GCM_OPTIONS = { authTagLength: 12 };

const GCM_SCHEME: Scheme = {
  protocolVersion: 2,
  encrypt(keys, associatedData, plaintext) {
    const nonce = computeMac(keys, associatedData, plaintext).subarray(0, NONCE_BYTES);
    const cipher = createCipheriv("aes-256-gcm", keys.cipherKey, nonce, GCM_OPTIONS).setAAD(associatedData);
    return Buffer.concat([nonce, cipher.update(plaintext), cipher.final(), cipher.getAuthTag()]);
  },
  decrypt(keys, associatedData, encrypted) {
    const nonce = encrypted.subarray(0, NONCE_BYTES);
    const decipher = createDecipheriv("aes-256-gcm", keys.cipherKey, nonce, GCM_OPTIONS).setAAD(associatedData);
    decipher.setAuthTag(encrypted.subarray(NONCE_BYTES).subarray(-GCM_OPTIONS.authTagLength));
    const ciphertext = encrypted.subarray(NONCE_BYTES, -GCM_OPTIONS.authTagLength);
    const plaintext = Buffer.concat([decipher.update(ciphertext), decipher.final()]);
    requireMac(nonce, computeMac(keys, associatedData, plaintext));
    return plaintext;
  },
};

const MAC_BYTES = 32;
const PADDING_BLOCK_BYTES = 64;
const PADDING_MARKER = 0x80;

function padPlaintext(plaintext: Buffer): Buffer {
  const padding = Buffer.alloc(PADDING_BLOCK_BYTES - (plaintext.length % PADDING_BLOCK_BYTES));
  padding[0] = PADDING_MARKER;
  return Buffer.concat([plaintext, padding]);
}

function applyKeyStream({ cipherKey }: CipherKeys, mac: Uint8Array, data: Uint8Array): Buffer {
  return createCipheriv("aes-256-ctr", cipherKey, mac.subarray(0, 16)).update(data);
}

const PADDED_SCHEME: Scheme = {
  protocolVersion: 3,
  encrypt(keys, associatedData, plaintext) {
    const padded = padPlaintext(plaintext);
    const mac = computeMac(keys, associatedData, padded);
    return Buffer.concat([mac, applyKeyStream(keys, mac, padded)]);
  },
  decrypt(keys, associatedData, encrypted) {
    const mac = encrypted.subarray(0, MAC_BYTES);
    const padded = applyKeyStream(keys, mac, encrypted.subarray(MAC_BYTES));
    requireMac(mac, computeMac(keys, associatedData, padded));
    const plaintext = padded.subarray(0, padded.lastIndexOf(PADDING_MARKER));
    requireFormat(padPlaintext(plaintext).equals(padded), "the padding of the details is wrong");
    return plaintext;
  },
};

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

/** Returns the idempotency key of firm's reference under one secret. */
export type Blinder = (firm: string, reference: string) => string;

/** Reports whether signer, by encrypting it again, can give group another digest. An approval fixes the digest. */
export function mayHaveOtherCiphertext(signer: string, { legs, approvals = [] }: Group): boolean {
  const isOwnEncrypted = (leg: OperationFields) => leg.encryptedDetails && getAccountOwner(leg.debit!) === signer;
  return approvals.length === 0 && legs.some(isOwnEncrypted);
}

function buildBlinder(chainId: Buffer, privateKey: KeyObject): Blinder {
  const scalar = Buffer.from(privateKey.export({ format: "jwk" }).d!, "base64url");
  const secret = hkdfSync("sha256", scalar, chainId, "wickerline/5/key-blinding", KEY_BYTES);
  const cipher = createCipheriv("aes-256-ecb", Buffer.from(secret), null).setAutoPadding(false);
  return (firm, reference) => {
    const digest = computeHash(encodeTag("reference-key", 5), encodeString8(firm), Buffer.from(reference));
    return `key-${cipher.update(digest.subarray(0, REFERENCE_KEY_BYTES)).toString("hex")}`;
  };
}

/** The X25519 forms of a firm's current and retired keys. It uses no network. */
export class Keyring {
  readonly publicKeys: readonly Buffer[];
  readonly #chainId: Buffer;
  readonly #privateKeys: readonly KeyObject[];
  readonly #pairs = new Map<string, CipherKeys>();
  #blinders: readonly Blinder[] | undefined;

  constructor(chainId: Buffer, keys: readonly SigningKey[]) {
    this.#chainId = chainId;
    this.#privateKeys = keys.map((key) => key.deriveEncryptionKey());
    this.publicKeys = this.#privateKeys.map(exportPublicKey);
  }

  /**
   * Returns signer's operation with memo and details encrypted for the holders of ownKey and peerKey, as the clients of
   * a chain with protocolVersion do.
   */
  encryptDetails<T extends Operation>(
    signer: string,
    operation: T,
    ownKey: Buffer,
    peerKey: Buffer,
    protocolVersion = 2,
  ): T {
    const details = mergeDetails(operation);
    if (!details) return removeRemittance(operation) as T;
    const ownIndex = this.publicKeys.findIndex((key) => key.equals(ownKey));
    requireFormat(ownIndex >= 0, `encryption key ${ownKey.toString("hex")} is not in the keyring`);
    const scheme = protocolVersion >= PADDED_SCHEME.protocolVersion ? PADDED_SCHEME : GCM_SCHEME;
    const keys = this.#getCipherKeys(scheme, ownIndex, peerKey);
    const encrypted = scheme.encrypt(keys, buildAssociatedData(signer, operation), encodeDetails(details));
    const encryptedDetails = Buffer.concat([computeXor(ownKey, peerKey), encrypted]);
    return { ...(removeRemittance(operation) as T), encryptedDetails };
  }

  /**
   * Returns the details of signer's operation: decrypted, or its public memo, or {} if it has neither. It returns
   * undefined if they are unreadable, because the keyring lacks the key or the sender encrypted wrongly.
   */
  decryptDetails(signer: string, operation: Operation): Details | undefined {
    const { memo, encryptedDetails }: OperationFields = operation;
    if (!encryptedDetails) return memo ? { memo } : {};
    const associatedData = buildAssociatedData(signer, operation);
    for (const [ownIndex, ownKey] of this.publicKeys.entries()) {
      for (const scheme of [PADDED_SCHEME, GCM_SCHEME]) {
        try {
          const keys = this.#getCipherKeys(scheme, ownIndex, computeXor(ownKey, encryptedDetails));
          return decodeDetails(scheme.decrypt(keys, associatedData, encryptedDetails.subarray(KEY_BYTES)));
        } catch {
          // The key or the scheme is another, the peer key has small order, or the plaintext is malformed.
        }
      }
    }
    return undefined;
  }

  /** Returns the Blinder of the Ed25519 key blindingKey, or undefined if the keyring lacks its secret. */
  findBlinder(blindingKey: Buffer): Blinder | undefined {
    const publicKey = convertPublicKey(blindingKey);
    return this.listBlinders()[this.publicKeys.findIndex((key) => key.equals(publicKey))];
  }

  /** Returns one Blinder for each of publicKeys. */
  listBlinders(): readonly Blinder[] {
    return (this.#blinders ??= this.#privateKeys.map((privateKey) => buildBlinder(this.#chainId, privateKey)));
  }

  /** Returns the idempotency key of firm's reference, which the secret of the Ed25519 key blindingKey blinds. */
  deriveReferenceKey(firm: string, reference: string, blindingKey: Buffer): string {
    const blinder = this.findBlinder(blindingKey);
    if (!blinder) throw new NoEncryptionKeyError(firm, blindingKey);
    return deriveReferenceKey(reference, (text) => blinder(firm, text));
  }

  #getCipherKeys({ protocolVersion }: Scheme, ownIndex: number, peerKey: Buffer): CipherKeys {
    const cacheKey = `${protocolVersion}/${ownIndex}/${peerKey.toString("hex")}`;
    let pair = this.#pairs.get(cacheKey);
    if (pair) return pair;
    const secret = diffieHellman({
      privateKey: this.#privateKeys[ownIndex]!,
      publicKey: importPublicKey("X25519", peerKey),
    });
    const info = Buffer.concat([
      encodeTag("details-key", protocolVersion),
      ...[this.publicKeys[ownIndex]!, peerKey].sort(Buffer.compare),
    ]);
    const keys = Buffer.from(hkdfSync("sha256", secret, this.#chainId, info, 2 * KEY_BYTES));
    pair = { cipherKey: keys.subarray(0, KEY_BYTES), macKey: keys.subarray(KEY_BYTES) };
    if (this.#pairs.size >= MAX_CACHED_PAIRS) this.#pairs.clear();
    this.#pairs.set(cacheKey, pair);
    return pair;
  }
}
