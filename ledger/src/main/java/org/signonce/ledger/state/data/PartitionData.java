package org.signonce.ledger.state.data;

import java.util.ArrayList;
import java.util.List;
import org.signonce.ledger.state.account.Accounts;
import org.signonce.ledger.state.account.Reserves;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.account.ReturnBalances;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.batch.AccountHistory;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.bond.Bonds;
import org.signonce.ledger.state.bond.ClaimedInputs;
import org.signonce.ledger.state.bond.Claims;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.lock.CertifiedLocks;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.state.lock.RecalledLocks;
import org.signonce.ledger.state.lock.ReclaimQueue;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.state.registry.EvidenceFeed;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.ledger.state.spend.SpendFeed;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** The tables of one partition, which its commands change and its queries read. */
public record PartitionData(
        HistoryIndex historyIndex,
        OpenBatch batch,
        BatchArchive archive,
        RegistryReplica registry,
        Accounts accounts,
        AccountHistory accountHistory,
        LockTable locks,
        SpendRecords spends,
        ReclaimQueue reclaims,
        Bonds bonds,
        SpendFeed spendFeed,
        EvidenceFeed evidenceFeed,
        Rules rules,
        Reserves reserves,
        Claims claims,
        Acquirers acquirers,
        CertifiedLocks certifiedLocks,
        ReturnBalances returns,
        VoidedSpends voidedSpends,
        Restrictions restrictions,
        RecalledLocks recalledLocks,
        List<PublicKey> fundedOwners) {
    /** Indexes in {@link #getTables}. */
    public static final int LOCK_DEFINITIONS_TABLE = 2;

    public static final int LOCK_STATES_TABLE = 3;

    public static PartitionData create(PartitionSetup setup, HistoryFile history) {
        NetworkParameters parameters = setup.routing().directory().parameters();
        NetworkId networkId = parameters.networkId();
        HistoryIndex historyIndex = new HistoryIndex(networkId, history, setup.hashSeed());
        AccountHistory accountHistory = new AccountHistory(networkId, history, setup.hashSeed());
        Rules rules = new Rules(parameters.batchIntervalMillis());
        Reserves reserves = new Reserves();
        Acquirers acquirers = new Acquirers();
        OpenBatch batch = new OpenBatch(setup.routing(), history, accountHistory, rules, acquirers);
        RegistryReplica registry = new RegistryReplica(setup.routing().directory(), batch);
        List<PublicKey> fundedOwners = new ArrayList<>();
        LockTable locks = new LockTable(historyIndex, setup.hashSeed(), fundedOwners::add);
        SpendFeed spendFeed = new SpendFeed(batch, registry);
        var voidedSpends = new VoidedSpends(networkId, history, acquirers, VoidedSpends.MAX_ENTRIES, batch::isVersion6);
        SpendRecords spends = new SpendRecords(
                locks, new SpendHistory(networkId, history), historyIndex, spendFeed, voidedSpends, batch);

        Restrictions restrictions = new Restrictions();
        ReclaimQueue reclaims = new ReclaimQueue(parameters, locks, batch);
        return new PartitionData(
                historyIndex,
                batch,
                new BatchArchive(parameters, setup.partition(), setup.ledgerKey(), history),
                registry,
                new Accounts(batch, rules, reserves, restrictions, setup.hashSeed()),
                accountHistory,
                locks,
                spends,
                reclaims,
                new Bonds(batch),
                spendFeed,
                new EvidenceFeed(networkId, history, historyIndex, registry, batch),
                rules,
                reserves,
                new Claims(spends, batch, rules, new ClaimedInputs(historyIndex)),
                acquirers,
                new CertifiedLocks(setup, batch, locks, historyIndex),
                new ReturnBalances(batch, setup.hashSeed(), fundedOwners::add),
                voidedSpends,
                restrictions,
                new RecalledLocks(parameters, locks, reclaims, restrictions, rules),
                fundedOwners);
    }

    public List<LongTable> getTables() {
        List<LongTable> tables = new ArrayList<>(List.of(accounts.getTable(), accountHistory.getTable()));
        tables.addAll(locks.getTables());
        tables.add(returns.getTable());
        return tables;
    }

    public void save(ByteWriter writer) {
        rules.save(writer);
        reserves.save(writer);
        claims.save(writer);
        acquirers.saveFormerKeys(writer);
        writer.write(registry.getPolicy());

        batch.save(writer);
        archive.save(writer);
        registry.save(writer);
        acquirers.save(writer);
        accounts.save(writer);
        accountHistory.save(writer);
        locks.save(writer);
        reclaims.save(writer);
        bonds.save(writer);
        evidenceFeed.save(writer);
        certifiedLocks.save(writer);
        returns.save(writer);
    }

    public void restore(ByteReader reader, int rulesVersion) {
        if (rulesVersion >= 2) {
            rules.restore(reader, rulesVersion);
            reserves.restore(reader);
            claims.restore(reader);
            acquirers.restoreFormerKeys(reader);
            registry.setPolicy((Credit.Policy) Credit.readFrom(reader));
        }
        if (rulesVersion < 3) {
            // The bucket count and the seed of the former index.
            reader.readVarint();
            reader.readLong();
        }
        batch.restore(reader);
        spendFeed.restore();
        archive.restore(reader);
        registry.restore(reader);
        acquirers.restore(reader, rulesVersion);
        accounts.restore(reader);
        accountHistory.restore(reader);
        locks.restore(reader);
        reclaims.restore(reader);
        bonds.restore(reader, /* isFirstVersion= */ rulesVersion == 1);
        evidenceFeed.restore(reader, rulesVersion);
        if (rulesVersion >= 3) {
            certifiedLocks.restore(reader);
            returns.restore(reader);
        }
    }
}
