package org.signonce.ledger.state.command;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** One record of a partition's log. The partition's state is a deterministic function of its commands. */
public sealed interface Command extends Encodable {
    Codec<Command> CODEC = Codec.of(Command::readFrom);

    /** A command that the ledger issues itself. It has no decision, and is always logged. */
    sealed interface Control extends Command {}

    private static Command readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case Genesis.TAG -> Genesis.readFields(reader);
            case SettleCertificates.TAG,
                    SettleCertificates.ACQUIRER_TAG,
                    SettleCertificates.COMPRESSED_TAG,
                    SettleCertificates.COMPACT_TAG -> SettleCertificates.readFields(reader, tag);
            case RunOperations.TAG -> RunOperations.readFields(reader);
            case RecordEvidence.TAG -> new RecordEvidence(Evidence.readFrom(reader));
            case ReleaseCoins.TAG -> new ReleaseCoins(CoinRelease.LIST_CODEC.read(reader));
            case RecordRefusals.TAG -> new RecordRefusals(SnapshotParts.readAll(reader, Refusal::readFrom));
            case VoidOversizedSpend.TAG -> new VoidOversizedSpend(Spend.readFrom(reader));
            case RecordReturns.TAG -> new RecordReturns(SnapshotParts.readAll(reader, Spend::readFrom));
            case UnlistSpends.TAG -> new UnlistSpends(SnapshotParts.readAll(reader, Hash::readFrom));
            case CaptureHolds.TAG -> new CaptureHolds(PublicKey.readFrom(reader), Capture.LIST_CODEC.read(reader));
            case ExpireHolds.TAG -> new ExpireHolds(List.of());
            case ExpireHolds.EXTENDED_TAG -> new ExpireHolds(SnapshotParts.readAll(reader, PublicKey::readFrom));
            case RunReclaims.TAG -> new RunReclaims();
            case CloseBatch.TAG -> new CloseBatch(reader.readVarint(), reader.readVarint());
            case ApplyCredits.TAG -> new ApplyCredits(SnapshotParts.readInt(reader), readPayload(reader));
            case AdvanceLocks.TAG -> AdvanceLocks.readFields(reader);
            case FinishBatch.TAG -> new FinishBatch();
            case SealBatch.TAG -> new SealBatch(SealedBatch.readSummaries(reader));
            case ScheduleRules.VERSION_2_TAG -> new ScheduleRules(2, reader.readVarint());
            case ScheduleRules.VERSION_3_TAG -> new ScheduleRules(3, reader.readVarint());
            case ScheduleRules.VERSION_4_TAG -> new ScheduleRules(4, reader.readVarint());
            case ScheduleRules.VERSION_5_TAG -> new ScheduleRules(5, reader.readVarint());
            case ScheduleRules.VERSION_6_TAG -> new ScheduleRules(6, reader.readVarint());
            case RegisterGenesisAcquirer.TAG ->
                new RegisterGenesisAcquirer(
                        new Operation.RegisterAcquirer(PublicKey.readFrom(reader), PublicKey.readFrom(reader)));
            case SetWindows.TAG -> new SetWindows(reader.readVarint(), reader.readVarint());
            case StakeGenesisBonds.TAG -> new StakeGenesisBonds(reader.readVarint());
            case HoldFunds.TAG -> HoldFunds.readFields(reader);
            case RunHeldRefund.TAG -> new RunHeldRefund(SignedOperation.readFrom(reader), reader.readVarint());
            default -> throw new DecodeException("unknown ledger command tag " + tag);
        };
    }

    private static byte[] readPayload(ByteReader reader) {
        return reader.readBytes("payload", Integer.MAX_VALUE);
    }

    /**
     * The first command. It holds the log's format version and everything in the network directory on which the state
     * depends.
     *
     * @param layoutHash covers the network's parameters, genesis committees and partition count, and this partition's index
     */
    record Genesis(Hash layoutHash, List<PublicKey> operators) implements Control {
        private static final int TAG = 1;
        private static final int LOG_VERSION = 1;
        private static final Domain LAYOUT_DOMAIN = new Domain("ledger/layout");

        public static Genesis of(NetworkDirectory directory, int partition) {
            NetworkParameters parameters = directory.parameters();
            ByteWriter layout = new ByteWriter()
                    .write(parameters.ledgerKey())
                    .write(parameters.issuerKey())
                    .writeVarint(parameters.genesisTimeMillis())
                    .writeVarint(parameters.batchIntervalMillis())
                    .writeVarint(parameters.confirmationDepth())
                    .writeVarint(parameters.lockLifetimeMillis())
                    .writeList(directory.committees())
                    .writeVarint(directory.ledgerPartitions().size())
                    .writeVarint(partition);
            return new Genesis(
                    parameters.networkId().hash(LAYOUT_DOMAIN, layout),
                    directory.operators().stream()
                            .map(NetworkDirectory.Operator::key)
                            .toList());
        }

        /** Throws unless {@code logged} was created for the same network and partition as this command. */
        public void requireSameLayout(Genesis logged) {
            if (!layoutHash.equals(logged.layoutHash())) {
                throw new IllegalStateException(
                        "the ledger log belongs to another network or partition: layoutHash=%s, expected %s"
                                .formatted(logged.layoutHash(), layoutHash));
            }
        }

        private static Genesis readFields(ByteReader reader) {
            reader.expectVersion("ledger log", LOG_VERSION);
            return new Genesis(Hash.readFrom(reader), SnapshotParts.readAll(reader, PublicKey::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeByte(LOG_VERSION).write(layoutHash).writeList(operators);
        }
    }

    /**
     * A bundle whose signatures have been verified.
     *
     * @param spends the decoded spends of {@code encodedBundle}
     * @param voters for each certificate, the members with a valid vote, or none if it failed verification
     * @param isFromAcquirer whether a gateway of its merchants' acquirer submitted the bundle
     */
    record SettleCertificates(
            byte[] encodedBundle,
            byte @Nullable [] compressedBundle,
            List<SignedSpend> spends,
            MemberSet[] voters,
            boolean isFromAcquirer)
            implements Command {
        private static final int TAG = 2;
        private static final int ACQUIRER_TAG = 10;
        private static final int COMPRESSED_TAG = 30;
        /** Holds a compact bundle, and each set of voters once for all adjacent certificates that have it. */
        private static final int COMPACT_TAG = 37;

        /** Only a network under rules version 3 may log a command that {@code isCompressed}. */
        public static SettleCertificates create(
                byte[] encodedBundle, boolean isCompressed, List<SignedSpend> spends, MemberSet[] voters) {
            byte[] compressedBundle = isCompressed && !CertificateBundle.isCompact(encodedBundle)
                    ? BundleCompression.compressBundle(encodedBundle)
                    : null;
            return new SettleCertificates(encodedBundle, compressedBundle, spends, voters, /* isFromAcquirer= */ false);
        }

        private static SettleCertificates readFields(ByteReader reader, int tag) {
            byte[] compressedBundle = tag == COMPRESSED_TAG ? readPayload(reader) : null;
            byte[] encodedBundle = compressedBundle == null
                    ? readPayload(reader)
                    : BundleCompression.decompressBundle(compressedBundle);
            boolean isFromAcquirer = (tag == TAG || tag == ACQUIRER_TAG) ? tag == ACQUIRER_TAG : reader.readBoolean();
            List<SignedSpend> spends =
                    CertificateBundle.readSpends(new ByteReader(reader.getNetworkId(), encodedBundle));
            MemberSet[] voters = new MemberSet[spends.size()];
            for (int start = 0, end; start < voters.length; start = end) {
                end = start
                        + 1
                        + (tag == COMPACT_TAG ? reader.readBoundedInt("repeat count", voters.length - start - 1) : 0);
                Arrays.fill(voters, start, end, MemberSet.readFrom(reader));
            }
            return new SettleCertificates(encodedBundle, compressedBundle, spends, voters, isFromAcquirer);
        }

        public static boolean hasTag(byte[] encodedCommand) {
            int tag = encodedCommand[0];
            return tag == TAG || tag == ACQUIRER_TAG || tag == COMPRESSED_TAG || tag == COMPACT_TAG;
        }

        public boolean isCompact() {
            return CertificateBundle.isCompact(encodedBundle);
        }

        public SettleCertificates withAcquirerMark(boolean isMarked) {
            return new SettleCertificates(encodedBundle, compressedBundle, spends, voters, isMarked);
        }

        /** Returns a command that skips all certificates but the first {@code count}. */
        SettleCertificates limitCertificates(int count) {
            MemberSet[] limited = voters.clone();
            Arrays.fill(limited, count, limited.length, MemberSet.EMPTY);
            return new SettleCertificates(encodedBundle, compressedBundle, spends, limited, isFromAcquirer);
        }

        /** Returns the certificates of the bundle that an encoded {@code SettleCertificates} command holds. */
        public static List<Certificate> readCertificates(NetworkId networkId, byte[] encodedCommand) {
            if (!(CODEC.decode(networkId, encodedCommand) instanceof SettleCertificates command)) {
                throw new DecodeException("the command with tag=%d holds no certificates".formatted(encodedCommand[0]));
            }
            return CertificateBundle.CODEC
                    .decode(networkId, command.encodedBundle)
                    .certificates();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            if (isCompact()) {
                writer.writeByte(COMPACT_TAG).writeBytes(encodedBundle).writeBoolean(isFromAcquirer);
            } else if (compressedBundle == null) {
                writer.writeByte(isFromAcquirer ? ACQUIRER_TAG : TAG).writeBytes(encodedBundle);
            } else {
                writer.writeByte(COMPRESSED_TAG).writeBytes(compressedBundle).writeBoolean(isFromAcquirer);
            }
            for (int start = 0, end; start < voters.length; start = end) {
                end = start + 1;
                if (isCompact()) {
                    while (end < voters.length && voters[end].equals(voters[start])) {
                        end++;
                    }
                    writer.writeVarint(end - start - 1L);
                }
                writer.write(voters[start]);
            }
        }
    }

    /** Operations of this partition whose signatures have been verified. */
    record RunOperations(List<SignedOperation> operations) implements Command {
        private static final int TAG = 3;

        private static RunOperations readFields(ByteReader reader) {
            return new RunOperations(SignedOperation.LIST_CODEC.read(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(operations);
        }
    }

    /** Releases of this partition. Each holds valid statements of at least k members of its committee, one of each. */
    record ReleaseCoins(List<CoinRelease> releases) implements Command {
        private static final int TAG = 24;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(releases);
        }
    }

    /** Captures of this partition that {@code signer} has signed. */
    record CaptureHolds(PublicKey signer, List<Capture> captures) implements Command {
        private static final int TAG = 44;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(signer).writeList(captures);
        }
    }

    /**
     * Expires a bounded number of the holds that are due in the open batch, which is about to close.
     *
     * @param extendedPayees those whose holds stay open, according to partition 0. Empty before rules version 6
     */
    record ExpireHolds(List<PublicKey> extendedPayees) implements Control {
        private static final int TAG = 52;
        private static final int EXTENDED_TAG = 72;

        @Override
        public void writeTo(ByteWriter writer) {
            if (extendedPayees.isEmpty()) {
                writer.writeByte(TAG);
            } else {
                writer.writeByte(EXTENDED_TAG).writeList(extendedPayees);
            }
        }
    }

    /** Evidence that has been verified. */
    record RecordEvidence(Evidence evidence) implements Command {
        private static final int TAG = 4;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(evidence);
        }
    }

    /** Runs a bounded number of the reclaims that are due in the open batch, which is about to close. */
    record RunReclaims() implements Control {
        private static final int TAG = 5;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG);
        }
    }

    /** Ends the operations of batch {@code height} and opens the next batch. No reclaim or expiry may be due. */
    record CloseBatch(long height, long claimWindowMillis) implements Control {
        private static final int TAG = 6;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(height).writeVarint(claimWindowMillis);
        }
    }

    /** The next page of credits that partition {@code source} sent in the closed batch. */
    record ApplyCredits(int source, byte[] entries) implements Control {
        private static final int TAG = 7;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(source).writeBytes(entries);
        }
    }

    /** Certified locks whose funding another partition has committed in batch {@code height}. */
    record AdvanceLocks(long height, List<Lock> locks) implements Control {
        public static final int MAX_LOCKS = 1024;
        private static final int TAG = 18;

        public static AdvanceLocks readFrom(ByteReader reader) {
            reader.expectVersion("advance command", TAG);
            return readFields(reader);
        }

        private static AdvanceLocks readFields(ByteReader reader) {
            return new AdvanceLocks(reader.readVarint(), reader.readList("lock count", MAX_LOCKS, Lock::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(height).writeList(locks);
        }
    }

    /** States that the closed batch has received all its credits, which fixes this partition's summary. */
    record FinishBatch() implements Control {
        private static final int TAG = 8;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG);
        }
    }

    /** Seals the closed batch. The header is a function of the summaries of all partitions. */
    record SealBatch(List<PartitionSummary> summaries) implements Control {
        private static final int TAG = 9;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(summaries);
        }
    }

    /** Starts rules {@code version} with batch {@code height}. A release that lacks them cannot read this command. */
    record ScheduleRules(int version, long height) implements Control {
        private static final int VERSION_2_TAG = 11;
        private static final int VERSION_3_TAG = 16;
        private static final int VERSION_4_TAG = 33;
        private static final int VERSION_5_TAG = 35;
        private static final int VERSION_6_TAG = 60;
        private static final int[] TAGS = {VERSION_2_TAG, VERSION_3_TAG, VERSION_4_TAG, VERSION_5_TAG, VERSION_6_TAG};

        public ScheduleRules {
            Arguments.requireInRange("version", version, 2, Rules.NEWEST_VERSION);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAGS[version - 2]).writeVarint(height);
        }
    }

    /** Registers an acquirer of a new network on the issuer's behalf. */
    record RegisterGenesisAcquirer(Operation.RegisterAcquirer registration) implements Control {
        private static final int TAG = 17;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(registration.identityKey()).write(registration.reversalKey());
        }
    }

    /** Sets the reversal window from the next batch on, and the grace period that rules version 2 gives a replaced key. */
    record SetWindows(long reversalWindowMillis, long gracePeriodMillis) implements Control {
        private static final int TAG = 12;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(reversalWindowMillis).writeVarint(gracePeriodMillis);
        }
    }

    /** Sets a new network's minimum bond, and issues that amount into the bond of each genesis operator. */
    record StakeGenesisBonds(long minBond) implements Control {
        private static final int TAG = 13;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(minBond);
        }
    }

    /** Reserves available balance for a late refund. The decision's height is the batch at whose end the hold expires. */
    record HoldFunds(Hash holdId, PublicKey account, long amount) implements Command {
        private static final int TAG = 14;

        private static final Domain ID_DOMAIN = new Domain("ledger/hold");

        public static HoldFunds readFrom(ByteReader reader) {
            reader.expectVersion("hold command", TAG);
            return readFields(reader);
        }

        private static HoldFunds readFields(ByteReader reader) {
            return new HoldFunds(Hash.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
        }

        /** The ID does not depend on the signer, so all attempts at one refund share one hold. */
        public static HoldFunds forRefund(NetworkId networkId, Operation.Refund refund, long nonce) {
            Hash holdId =
                    networkId.hash(ID_DOMAIN, new ByteWriter().write(refund).writeLong(nonce));
            return new HoldFunds(holdId, refund.spend().payee().key(), refund.amount());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(holdId).write(account).writeVarint(amount);
        }
    }

    /** A verified late refund whose amount the payee's partition holds until the end of batch {@code releaseHeight}. */
    record RunHeldRefund(SignedOperation refund, long releaseHeight) implements Command {
        private static final int TAG = 15;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(refund).writeVarint(releaseHeight);
        }
    }

    /** The {@code outcome} of the operation whose decision is stored under {@code key}. */
    record Refusal(Hash key, Outcome outcome) implements Encodable {
        private static Refusal readFrom(ByteReader reader) {
            return new Refusal(Hash.readFrom(reader), Outcome.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(key).write(outcome);
        }
    }

    /** Makes refusals of the preceding command permanent. No batch holds them, so they need no rules version. */
    record RecordRefusals(List<Refusal> refusals) implements Control {
        private static final int TAG = 31;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(refusals);
        }
    }

    /** Adds a {@code returned} event for each of the {@code ReleasedTaps}, and unlists it. */
    record RecordReturns(List<Spend> taps) implements Control {
        private static final int TAG = 34;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(taps);
        }
    }

    /** Removes {@code VoidedSpends} whose coins another spend or the fallback time has taken. */
    record UnlistSpends(List<Hash> spendIds) implements Control {
        private static final int TAG = 36;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(spendIds);
        }
    }

    /**
     * Completes the reversal of a spend that exceeds one of its locks. Anyone can reverse an invented spend to their own account, so a
     * refusal would reveal the lock's amount.
     */
    record VoidOversizedSpend(Spend spend) implements Command {
        private static final int TAG = 32;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spend);
        }
    }
}
