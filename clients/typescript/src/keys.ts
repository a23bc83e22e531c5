import { createPrivateKey, createPublicKey, sign, type KeyObject } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { requireFormat } from "./errors.js";

/** The PKCS#8 bytes that precede an Ed25519 seed (RFC 8410). */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

/** A payment key. */
export class SigningKey {
  readonly publicKey: Buffer;

  constructor(readonly privateKey: KeyObject) {
    requireFormat(
      privateKey.asymmetricKeyType === "ed25519",
      `key has type ${privateKey.asymmetricKeyType}; expected ed25519`,
    );
    this.publicKey = createPublicKey(privateKey).export({ type: "spki", format: "der" }).subarray(-32);
  }

  /** Parses the contents of a key file. */
  static parsePem(pem: string): SigningKey {
    return new SigningKey(createPrivateKey(pem));
  }

  static deriveFromSeed(seed: Uint8Array): SigningKey {
    requireFormat(seed.length === 32, `seed has ${seed.length} bytes; expected 32`);
    return new SigningKey(createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" }));
  }

  signMessage(message: Uint8Array): Buffer {
    return sign(null, message, this.privateKey);
  }
}

/** Applies ZIP-215. node:crypto refuses some signatures that validators accept, so it cannot be used. */
export function verifySignature(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, message, key, { zip215: true });
}

export function hasSmallOrder(key: Uint8Array): boolean {
  try {
    return ed25519.Point.fromBytes(key, true).isSmallOrder();
  } catch {
    return false; // Not a point, so no signature verifies under it.
  }
}
