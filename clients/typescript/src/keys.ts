import { createHash, createPrivateKey, createPublicKey, sign, verify, type KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { requireFormat } from "./errors.js";

/** The PKCS#8 bytes that precede a private key of each curve (RFC 8410). */
const PKCS8_PREFIXES = { Ed25519: "302e020100300506032b657004220420", X25519: "302e020100300506032b656e04220420" };
type Curve = keyof typeof PKCS8_PREFIXES;

function importPrivateKey(curve: Curve, key: Uint8Array): KeyObject {
  return createPrivateKey({
    key: Buffer.concat([Buffer.from(PKCS8_PREFIXES[curve], "hex"), key]),
    format: "der",
    type: "pkcs8",
  });
}

export function importPublicKey(curve: Curve, key: Uint8Array): KeyObject {
  return createPublicKey({ key: { kty: "OKP", crv: curve, x: Buffer.from(key).toString("base64url") }, format: "jwk" });
}

/** Returns the 32 public bytes of a public or private Ed25519 or X25519 key. */
export function exportPublicKey(key: KeyObject): Buffer {
  return Buffer.from(key.export({ format: "jwk" }).x!, "base64url");
}

/** A payment key. */
export class SigningKey {
  readonly publicKey: Buffer;

  constructor(readonly privateKey: KeyObject) {
    requireFormat(
      privateKey.asymmetricKeyType === "ed25519",
      `key has type ${privateKey.asymmetricKeyType}; expected ed25519`,
    );
    this.publicKey = exportPublicKey(privateKey);
  }

  /** Parses the contents of a key file. */
  static parsePem(pem: string): SigningKey {
    const keyCount = pem.split("-----BEGIN PRIVATE KEY-----").length - 1;
    requireFormat(keyCount === 1, `key file holds ${keyCount} PEM blocks of type "PRIVATE KEY"; expected 1`);
    return new SigningKey(createPrivateKey(pem));
  }

  static deriveFromSeed(seed: Uint8Array): SigningKey {
    requireFormat(seed.length === 32, `seed has ${seed.length} bytes; expected 32`);
    return new SigningKey(importPrivateKey("Ed25519", seed));
  }

  signMessage(message: Uint8Array): Buffer {
    return sign(null, message, this.privateKey);
  }

  /** Returns the X25519 form of the key, which reads the details that were encrypted for this payment key. */
  deriveEncryptionKey(): KeyObject {
    const seed = Buffer.from(this.privateKey.export({ format: "jwk" }).d!, "base64url");
    return importPrivateKey("X25519", createHash("sha512").update(seed).digest().subarray(0, 32));
  }
}

/** Returns the X25519 form of a public payment key. */
export function convertPublicKey(paymentKey: Uint8Array): Buffer {
  return Buffer.from(ed25519.utils.toMontgomery(paymentKey));
}

/**
 * Applies ZIP-215. node:crypto accepts a subset of its signatures, every honestly made one among them, and is many
 * times faster than the complete check.
 */
export function verifySignature(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const isAcceptedNatively = verify(null, message, importPublicKey("Ed25519", key), signature);
  return isAcceptedNatively || ed25519.verify(signature, message, key, { zip215: true });
}

export function hasSmallOrder(key: Uint8Array): boolean {
  try {
    return ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    return false; // Not a point, so no signature verifies under it.
  }
}
