package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The ledger methods about money that enters and leaves the network. They exist from release 0.5.0 on. */
public final class BankMethods {
    /** The first rules version under which the ledger runs a {@link Operation.BankOperation}. */
    public static final int RULES_VERSION = 5;

    /** The most minting keys that the issuer can register, revoked ones included. */
    public static final int MAX_MINTERS = 4096;

    private static final Codec<SupplyChange> CHANGE = Codec.of(SupplyChange::readFrom);

    /** Partition 0 answers, in the order of registration. */
    public static final Method<Empty, List<Minter>> GET_MINTERS = define(
            603, "get_minters", Empty.CODEC, Codec.of(Minter::readFrom).toListCodec("minter count", MAX_MINTERS));

    /** Partition 0 answers, or fails with {@code NOT_FOUND}. */
    public static final Method<BankReference, SupplyChange> GET_MINT =
            define(604, "get_mint", Codec.of(BankReference::readFrom), CHANGE);

    /** The partition of the account answers, or fails with {@code NOT_FOUND}. */
    public static final Method<RedemptionQuery, SupplyChange> GET_REDEMPTION =
            define(605, "get_redemption", Codec.of(RedemptionQuery::readFrom), CHANGE);

    /** Every partition has its own lists. Fails with {@code INVALID_ARGUMENT} if {@code minIndex} exceeds the list's size. */
    public static final Method<SupplyQuery, SupplyPage> READ_SUPPLY_CHANGES =
            define(606, "read_supply_changes", Codec.of(SupplyQuery::readFrom), Codec.of(SupplyPage::readFrom));

    private BankMethods() {}

    private static <Q, R> Method<Q, R> define(int id, String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
        return new Method<>(id, "ledger." + name, Access.PUBLIC, requestCodec, responseCodec);
    }
}
