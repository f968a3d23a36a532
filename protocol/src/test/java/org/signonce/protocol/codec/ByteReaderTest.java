package org.signonce.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class ByteReaderTest {
    private static ByteReader createReader(String hex) {
        return new ByteReader(new NetworkId(Hash.ZERO), HexFormat.of().parseHex(hex));
    }

    @Test
    void readsVarintsAtEveryWidth() {
        for (int bitCount = 0; bitCount < 64; bitCount++) {
            long value = (1L << bitCount) - 1;
            String hex = HexFormat.of()
                    .formatHex(new ByteWriter(0).writeVarint(value).toByteArray());
            assertThat(createReader(hex).readFully(ByteReader::readVarint)).isEqualTo(value);
        }
    }

    /** With 8 or more remaining bytes, a varint is decoded from one word. */
    @Test
    void readsTheSameVarintWhenMoreBytesFollow() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 10_000; count++) {
            long value = random.nextLong() >>> random.nextInt(Long.SIZE);
            long nextWord = random.nextLong();
            byte[] bytes = new ByteWriter()
                    .writeUnsignedVarint(value)
                    .writeLong(nextWord)
                    .toByteArray();
            ByteReader reader = createReader(HexFormat.of().formatHex(bytes));
            assertThat(reader.readUnsignedVarint()).isEqualTo(value);
            assertThat(reader.readLong()).isEqualTo(nextWord);
        }
        for (int length = 1; length < 10; length++) {
            ByteReader reader = createReader("81".repeat(length) + "00" + "01".repeat(8));
            assertThatThrownBy(reader::readVarint).hasMessage("varint is not minimal");
        }
    }

    @Test
    void rejectsNonCanonicalInput() {
        assertThatThrownBy(() -> createReader("8000").readVarint()).hasMessage("varint is not minimal");
        assertThatThrownBy(() -> createReader("ffffffffffffffffff01").readVarint())
                .hasMessage("varint exceeds 63 bits");
        assertThatThrownBy(() -> createReader("0000").readFully(ByteReader::readVarint))
                .hasMessageContaining("trailing");
        assertThatThrownBy(() -> createReader("02").readBoolean()).isInstanceOf(DecodeException.class);
        assertThatThrownBy(() -> createReader("01ff").readString("name", 9)).hasMessage("name is not valid UTF-8");
    }

    @Test
    void rejectsCountLargerThanTheInputBeforeAllocating() {
        assertThatThrownBy(() -> createReader("ffffffff07").readList("count", Integer.MAX_VALUE, Hash::readFrom))
                .hasMessageContaining("truncated");
    }
}
