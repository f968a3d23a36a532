package org.signonce.testkit.fault.process;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The control methods of a {@link FaultyEnvironment}. Network faults do not affect them. */
final class FaultMethods {
    private static final Codec<Boolean> BOOLEAN = new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean);
    private static final Codec<Long> MILLIS = new Codec<>(ByteWriter::writeLong, ByteReader::readLong);

    static final Method<Boolean, Empty> SET_ISOLATED = createMethod(980, "set_isolated", BOOLEAN);
    static final Method<LinkConditions, Empty> SET_LINK =
            createMethod(981, "set_link", Codec.of(LinkConditions::readFrom));
    static final Method<Boolean, Empty> SET_DISK_FULL = createMethod(982, "set_disk_full", BOOLEAN);
    static final Method<Long, Empty> SET_SYNC_DELAY = createMethod(983, "set_sync_delay", MILLIS);
    static final Method<Long, Empty> STEP_WALL_CLOCK = createMethod(984, "step_wall_clock", MILLIS);
    static final Method<Empty, Empty> LOSE_POWER = createMethod(985, "lose_power", Empty.CODEC);

    private FaultMethods() {}

    private static <Q> Method<Q, Empty> createMethod(int id, String name, Codec<Q> requestCodec) {
        return new Method<>(id, "fault." + name, Access.SAME_ORGANIZATION, requestCodec, Empty.CODEC);
    }
}
