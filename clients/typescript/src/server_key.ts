import type { X509Certificate } from "node:crypto";
import { exportPublicKey, verifySignature } from "./keys.js";

const TAG_SERVER_KEY = Buffer.from("wickerline/2/api-server-key\0");
/** A consensus key and its signature, in base64url. */
const ENDORSEMENT_PATTERN = /(?:^|, )URI:wickerline-key:([\w-]{128})$/;

/**
 * Returns the Ed25519 key that a server holds. A validator whose remote signer is down presents another key, with the
 * endorsement of its consensus key, and the result is then that consensus key.
 */
export function readServerKey(certificate: X509Certificate): Buffer | undefined {
  try {
    const { publicKey, subjectAltName } = certificate;
    if (publicKey.asymmetricKeyType === "ed25519") return exportPublicKey(publicKey);
    const encoded = ENDORSEMENT_PATTERN.exec(subjectAltName ?? "")?.[1];
    if (encoded === undefined) return undefined;
    const endorsement = Buffer.from(encoded, "base64url");
    const [key, signature] = [endorsement.subarray(0, 32), endorsement.subarray(32)];
    const message = Buffer.concat([TAG_SERVER_KEY, publicKey.export({ type: "spki", format: "der" })]);
    return verifySignature(key, message, signature) ? key : undefined;
  } catch {
    return undefined; // The certificate is untrusted, and may hold a malformed key.
  }
}
