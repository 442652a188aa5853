import asyncio
from collections import Counter

from plas.runtime.work_budget import WorkBudget


def test_tasks_share_the_budget_of_each_iteration_in_order():
    budget, starts, iteration = WorkBudget(30), [], 0

    async def start_work(index):
        await budget.reserve(10)
        starts.append((index, iteration))

    async def run_tasks():
        nonlocal iteration
        tasks = [asyncio.create_task(start_work(index)) for index in range(20)]
        while not all(task.done() for task in tasks):
            await asyncio.sleep(0)
            tasks[10].cancel()
            iteration += 1

    asyncio.run(run_tasks())
    assert [index for index, _ in starts] == [index for index in range(20) if index != 10]
    assert max(Counter(iteration for _, iteration in starts).values()) == 3
