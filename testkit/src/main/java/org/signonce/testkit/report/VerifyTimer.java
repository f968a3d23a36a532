package org.signonce.testkit.report;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Times one cold-key Ed25519 verification by Corretto, the unit in which CPU per transfer is compared across machines.
 * It calls the provider directly, so that a faster verifier in the product does not change the unit.
 */
public final class VerifyTimer {
    private static final String ALGORITHM = "Ed25519";
    private static final int KEY_COUNT = 1_000;
    private static final int WARMUP_ROUNDS = 6;
    private static final int TIMED_ROUNDS = 7;
    private static final byte[] MESSAGE = new byte[32];

    private record Sample(byte[] encodedKey, byte[] signature) {}

    private VerifyTimer() {}

    /** Returns the median thread CPU time of importing a public key and verifying one signature, in microseconds. */
    public static double measureVerifyMicros() {
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        AmazonCorrettoCryptoProvider corretto = AmazonCorrettoCryptoProvider.INSTANCE;
        Provider provider = corretto.getLoadingError() == null ? corretto : Security.getProvider("SunEC");
        try {
            List<Sample> samples = createSamples(provider);
            double[] roundMicros = new double[WARMUP_ROUNDS + TIMED_ROUNDS];
            for (int round = 0; round < roundMicros.length; round++) {
                roundMicros[round] = timeRound(provider, samples);
            }
            Arrays.sort(roundMicros, WARMUP_ROUNDS, roundMicros.length);
            return roundMicros[WARMUP_ROUNDS + TIMED_ROUNDS / 2];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("provider " + provider + " failed to run Ed25519", e);
        }
    }

    private static List<Sample> createSamples(Provider provider) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(ALGORITHM, provider);
        Signature signer = Signature.getInstance(ALGORITHM, provider);
        List<Sample> samples = new ArrayList<>();
        for (int index = 0; index < KEY_COUNT; index++) {
            KeyPair pair = generator.generateKeyPair();
            signer.initSign(pair.getPrivate());
            signer.update(MESSAGE);
            samples.add(new Sample(pair.getPublic().getEncoded(), signer.sign()));
        }
        return samples;
    }

    private static double timeRound(Provider provider, List<Sample> samples) throws GeneralSecurityException {
        KeyFactory keyFactory = KeyFactory.getInstance(ALGORITHM, provider);
        Signature verifier = Signature.getInstance(ALGORITHM, provider);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        for (Sample sample : samples) {
            verifier.initVerify(keyFactory.generatePublic(new X509EncodedKeySpec(sample.encodedKey())));
            verifier.update(MESSAGE);
            if (!verifier.verify(sample.signature())) {
                throw new IllegalStateException("provider " + provider + " rejected its own signature");
            }
        }
        return (threads.getCurrentThreadCpuTime() - startNanos) / 1_000.0 / samples.size();
    }
}
