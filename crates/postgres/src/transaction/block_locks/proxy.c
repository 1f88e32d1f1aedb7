/* Grants and releases heavyweight locks for a PGPROC that no process uses. See proxy.rs. */

#include "postgres.h"

#include "access/twophase.h"
#include "miscadmin.h"
#include "storage/proc.h"

static HTAB *locks;
static HTAB *holders;

/* Must run in shmem_startup_hook. ShmemInitHash fails if a size differs from the lock manager's. */
PGPROC *
waterline_create_proxy(int pid)
{
	long		count = (long) max_locks_per_xact * (MaxBackends + max_prepared_xacts);
	int			flags = HASH_ELEM | HASH_BLOBS | HASH_PARTITION;
	HASHCTL		lock_options = {.keysize = sizeof(LOCKTAG), .entrysize = sizeof(LOCK), .num_partitions = NUM_LOCK_PARTITIONS};
	HASHCTL		holder_options = {.keysize = sizeof(PROCLOCKTAG), .entrysize = sizeof(PROCLOCK), .num_partitions = NUM_LOCK_PARTITIONS};

	/* Auxiliary processes take the first entry without a pid. One is spare, because a node runs no WAL receiver. */
	PGPROC	   *proxy = GetPGProcByNumber(MaxBackends + NUM_AUXILIARY_PROCS - 1);

	locks = ShmemInitHash("LOCK hash", count / 2, count, &lock_options, flags);
	holders = ShmemInitHash("PROCLOCK hash", count, 2 * count, &holder_options, flags);
	proxy->pid = pid;
	return proxy;
}

static PROCLOCK *
search_holder(PGPROC *proxy, LOCK *lock, uint32 lock_hash, HASHACTION action, bool *is_found)
{
	PROCLOCKTAG key = {.myLock = lock, .myProc = proxy};
	uint32		hash = lock_hash ^ (uint32) (uintptr_t) proxy << LOG2_NUM_LOCK_PARTITIONS;

	return hash_search_with_hash_value(holders, &key, hash, action, is_found);
}

/* No other process may hold a conflicting lock. Returns false if shared memory is exhausted. */
bool
waterline_grant_to_proxy(PGPROC *proxy, const LOCKTAG *tag, LOCKMODE mode)
{
	uint32		hash = LockTagHashCode(tag);
	PROCLOCK   *holder = NULL;
	LOCK	   *lock;
	bool		is_found;

	LWLockAcquire(LockHashPartitionLock(hash), LW_EXCLUSIVE);
	lock = hash_search_with_hash_value(locks, tag, hash, HASH_ENTER_NULL, &is_found);
	if (lock != NULL && !is_found)
	{
		*lock = (LOCK) {.tag = *tag};
		dlist_init(&lock->procLocks);
		dclist_init(&lock->waitProcs);
	}
	if (lock != NULL)
		holder = search_holder(proxy, lock, hash, HASH_ENTER_NULL, &is_found);
	if (holder != NULL && !is_found)
	{
		*holder = (PROCLOCK) {.tag = holder->tag, .groupLeader = proxy};
		dlist_push_tail(&lock->procLocks, &holder->lockLink);
		dlist_push_tail(&proxy->myProcLocks[LockHashPartition(hash)], &holder->procLink);
	}
	if (holder != NULL && !(holder->holdMask & LOCKBIT_ON(mode)))
	{
		lock->nRequested++;
		lock->requested[mode]++;
		GrantLock(lock, holder, mode);
	}
	if (lock != NULL && lock->nRequested == 0)
		hash_search_with_hash_value(locks, tag, hash, HASH_REMOVE, NULL);
	LWLockRelease(LockHashPartitionLock(hash));
	return holder != NULL;
}

/* The proxy must hold the lock. */
void
waterline_release_from_proxy(PGPROC *proxy, const LOCKTAG *tag, LOCKMODE mode)
{
	uint32		hash = LockTagHashCode(tag);
	PROCLOCK   *holder;
	LOCK	   *lock;

	LWLockAcquire(LockHashPartitionLock(hash), LW_EXCLUSIVE);
	lock = hash_search_with_hash_value(locks, tag, hash, HASH_FIND, NULL);
	holder = search_holder(proxy, lock, hash, HASH_FIND, NULL);
	lock->nRequested--;
	lock->nGranted--;
	lock->requested[mode]--;
	if (--lock->granted[mode] == 0)
		lock->grantMask &= LOCKBIT_OFF(mode);
	holder->holdMask &= LOCKBIT_OFF(mode);
	if (holder->holdMask == 0)
	{
		dlist_delete(&holder->lockLink);
		dlist_delete(&holder->procLink);
		search_holder(proxy, lock, hash, HASH_REMOVE, NULL);
	}
	if (lock->nRequested == 0)
		hash_search_with_hash_value(locks, tag, hash, HASH_REMOVE, NULL);
	else
		ProcLockWakeup(GetLocksMethodTable(lock), lock);
	LWLockRelease(LockHashPartitionLock(hash));
}

/*
 * Takes a lock that the proxy holds, ahead of its waiters. PostgreSQL lets a member of the holder's lock group do that, so the
 * process joins that group for the duration of the request.
 */
bool
waterline_acquire_beside_proxy(PGPROC *proxy, const LOCKTAG *tag, LOCKMODE mode)
{
	PGPROC	   *own_leader = MyProc->lockGroupLeader;
	bool		is_granted;
	dlist_iter	iterator;

	if (LockAcquire(tag, mode, false, true) != LOCKACQUIRE_NOT_AVAIL)
		return true;
	MyProc->lockGroupLeader = proxy;
	is_granted = LockAcquireExtended(tag, mode, false, true, false, NULL, false) != LOCKACQUIRE_NOT_AVAIL;

	/* Another process may have moved a fast-path lock of this one to the shared table meanwhile, under fpInfoLock. */
	LWLockAcquire(&MyProc->fpInfoLock, LW_EXCLUSIVE);
	MyProc->lockGroupLeader = own_leader;
	for (int partition = 0; partition < NUM_LOCK_PARTITIONS; partition++)
	{
		LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_EXCLUSIVE);
		dlist_foreach(iterator, &MyProc->myProcLocks[partition])
			dlist_container(PROCLOCK, procLink, iterator.cur)->groupLeader = MyProc;
		LWLockRelease(LockHashPartitionLockByIndex(partition));
	}
	LWLockRelease(&MyProc->fpInfoLock);
	return is_granted;
}
