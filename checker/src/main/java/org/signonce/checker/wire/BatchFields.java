package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * A decoded {@code get_batch} response.
 *
 * @param summariesHash the content root that {@code summaries} give
 */
public record BatchFields(
        Header header,
        Bytes32 headerHash,
        Bytes32 signedDigest,
        byte[] signature,
        List<Summary> summaries,
        Bytes32 summariesHash) {
    private static final String ED25519_KEY_INFO_PREFIX = "302a300506032b6570032100";

    public record Header(long height, long timeMillis, Bytes32 previousHash, Bytes32 lockRoot, Bytes32 contentRoot) {}

    /** One partition's share of the batch. */
    public record Summary(
            long lockCount, Bytes32 lockRoot, Bytes32 operationsHash, Bytes32 creditsHash, Totals totals) {}

    /** The cumulative value of one partition. */
    public record Totals(long issued, long accounts, long locks, long bonds, long netSent) {
        public static final Totals ZERO = new Totals(0, 0, 0, 0, 0);
    }

    public static BatchFields read(ByteBuffer in, DomainHasher hasher) {
        int start = in.position();
        Wire.expectByte(in, "header version", 1);
        Header header = new Header(
                Wire.readVarint(in),
                Wire.readVarint(in),
                Bytes32.readHash(in),
                Bytes32.readHash(in),
                Bytes32.readHash(in));
        Bytes32 headerHash = hasher.computeHash("header", Wire.sliceSince(in, start));
        Bytes32 signedDigest = hasher.computeHash(in.get() == 1 ? "header/confirmed" : "header/sealed", headerHash);
        byte[] signature = new byte[64];
        in.get(signature);
        int summariesStart = in.position();
        List<Summary> summaries = new ArrayList<>();
        for (int remaining = Wire.readIntVarint(in); remaining > 0; remaining--) {
            summaries.add(new Summary(
                    Wire.readVarint(in),
                    Bytes32.readHash(in),
                    Bytes32.readHash(in),
                    Bytes32.readHash(in),
                    new Totals(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong())));
        }
        Bytes32 summariesHash = hasher.computeHash("ledger/content", Wire.sliceSince(in, summariesStart));
        return new BatchFields(header, headerHash, signedDigest, signature, summaries, summariesHash);
    }

    /** Verifies with the JDK's own Ed25519, which the servers do not use. */
    public boolean isSignedBy(Bytes32 ledgerKey) {
        try {
            Signature verifier = Signature.getInstance("Ed25519", "SunEC");
            verifier.initVerify(KeyFactory.getInstance("Ed25519", "SunEC")
                    .generatePublic(
                            new X509EncodedKeySpec(HexFormat.of().parseHex(ED25519_KEY_INFO_PREFIX + ledgerKey))));
            verifier.update(signedDigest.toByteArray());
            return verifier.verify(signature);
        } catch (SignatureException e) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot verify with ledgerKey=" + ledgerKey, e);
        }
    }
}
