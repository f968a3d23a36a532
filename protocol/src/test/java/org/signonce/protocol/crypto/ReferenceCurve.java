package org.signonce.protocol.crypto;

import java.math.BigInteger;
import org.signonce.protocol.codec.ByteWriter;

/** Slow affine Edwards25519 arithmetic, used to construct signatures that no honest signer produces. */
final class ReferenceCurve {
    static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger D = BigInteger.valueOf(-121665)
            .multiply(BigInteger.valueOf(121666).modInverse(P))
            .mod(P);

    static final Point IDENTITY = new Point(BigInteger.ZERO, BigInteger.ONE);
    static final Point BASE = decode(Hash.fromHex("5866666666666666666666666666666666666666666666666666666666666666"));
    static final Point ORDER_8 =
            decode(Hash.fromHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"));

    private ReferenceCurve() {}

    record Point(BigInteger x, BigInteger y) {
        Point add(Point other) {
            BigInteger product = D.multiply(x)
                    .multiply(other.x)
                    .multiply(y)
                    .multiply(other.y)
                    .mod(P);
            return new Point(
                    x.multiply(other.y)
                            .add(y.multiply(other.x))
                            .multiply(BigInteger.ONE.add(product).modInverse(P))
                            .mod(P),
                    y.multiply(other.y)
                            .add(x.multiply(other.x))
                            .multiply(BigInteger.ONE.subtract(product).modInverse(P))
                            .mod(P));
        }

        Point multiply(BigInteger scalar) {
            Point result = IDENTITY;
            for (int bit = scalar.bitLength() - 1; bit >= 0; bit--) {
                result = result.add(result);
                result = scalar.testBit(bit) ? result.add(this) : result;
            }
            return result;
        }

        Hash encode() {
            return toLittleEndian(x.testBit(0) ? y.setBit(255) : y);
        }
    }

    private static Point decode(Hash encoding) {
        BigInteger y = fromLittleEndian(encoding.encode());
        BigInteger square = y.pow(2)
                .subtract(BigInteger.ONE)
                .multiply(D.multiply(y.pow(2)).add(BigInteger.ONE).modInverse(P))
                .mod(P);
        BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
        if (!x.pow(2).mod(P).equals(square)) {
            x = x.multiply(BigInteger.TWO.modPow(P.shiftRight(2), P)).mod(P);
        }
        return new Point(x.testBit(0) ? P.subtract(x) : x, y);
    }

    static BigInteger fromLittleEndian(byte[] bytes) {
        return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(bytes));
    }

    static Hash toLittleEndian(BigInteger value) {
        return Hash.fromBytes(
                org.bouncycastle.util.Arrays.reverse(org.bouncycastle.util.BigIntegers.asUnsignedByteArray(32, value)),
                0);
    }

    /** Signs with S = nonce + k * secret, whatever points {@code key} and {@code commitment} encode. */
    static SignedDigest sign(BigInteger secret, Hash key, BigInteger nonce, Hash commitment, Hash digest) {
        byte[] input =
                new ByteWriter().write(commitment).write(key).write(digest).toByteArray();
        BigInteger challenge = fromLittleEndian(Hasher.createDigest("SHA-512").digest(input));
        Hash scalar = toLittleEndian(nonce.add(challenge.multiply(secret)).mod(ORDER));
        return new SignedDigest(new PublicKey(key), digest, new Signature(commitment, scalar));
    }
}
