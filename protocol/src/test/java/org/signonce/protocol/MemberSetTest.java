package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class MemberSetTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 30, 31, 32, 47, 62, 63})
    void everyIndexIsDistinctAndSurvivesEncoding(int member) {
        MemberSet others = MemberSet.ofAll(64).subtract(MemberSet.of(member));

        assertThat(decodeMembers(MemberSet.of(member).encode()).stream()).containsExactly(member);
        assertThat(decodeMembers(others.encode()).stream()).hasSize(63).doesNotContain(member);
        assertThat(MemberSet.ofAll(64).filter(index -> index != member)).isEqualTo(others);
        assertThat(MemberSet.ofAll(member + 1).size()).isEqualTo(member + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 64})
    void indexOutOfRangeDoesNotWrap(int member) {
        assertThatThrownBy(() -> MemberSet.EMPTY.with(member)).hasMessageContaining("member index");
    }

    @Test
    void narrowSetIsEncodedAsAVarint() {
        assertThat(MemberSet.ofAll(31).encode())
                .isEqualTo(new ByteWriter().writeVarint(Integer.MAX_VALUE).toByteArray());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ffffffffffffffffff02", "ffffffffffffffffff00", "ffffffffffffffffff8100"})
    void overlongEncodingIsRejected(String hex) {
        assertThatThrownBy(() -> decodeMembers(HexFormat.of().parseHex(hex))).isInstanceOf(DecodeException.class);
    }

    private static MemberSet decodeMembers(byte[] bytes) {
        return new ByteReader(new NetworkId(Hash.ZERO), bytes).readFully(MemberSet::readFrom);
    }
}
